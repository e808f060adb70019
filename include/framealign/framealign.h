/* The C interface: publish encoded frames to an agent, and subscribe to aligned groups from a cluster.
 *
 * A zeroed options struct means the defaults. Times are nanoseconds. One thread at a time may use a publisher or a
 * subscriber, and neither has a thread of its own, except to look up host names, or to write the rest of a frame that
 * the agent's socket had no room for. A call that fails returns NULL or FA_ERROR, and fa_error() says why.
 */
#ifndef FRAMEALIGN_H
#define FRAMEALIGN_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

// NOLINTNEXTLINE(performance-enum-size): C cannot give an enum a base type
typedef enum { FA_ERROR = -1, FA_NO = 0, FA_YES = 1 } fa_result;

#define FA_FOREVER INT64_MAX
#define FA_AUTO_DELAY INT64_C(-1)
#define FA_TO_END_OF_RUN UINT64_MAX

/* This thread's last failure. */
const char* fa_error(void);
/* This machine's clock, for anchors: CLOCK_MONOTONIC_RAW. */
int64_t fa_now(void);

/* ---- Subscribing ---- */

typedef struct fa_subscriber fa_subscriber;

typedef struct {
  const char* const* cameras;
  size_t camera_count;
  const char* name;     /* what status calls this output */
  const char* settings; /* a file; by default, the one that the commands would read */
  const char* nodes;    /* "HOST:PORT,...", in place of the settings' seats */
  const char* key_file; /* in place of the settings' output key */
  int64_t delay_ns;     /* from capture to hand-over: 20 to 1480 ms, or FA_AUTO_DELAY. Default: 1400 ms */
  int64_t rewind_ns;    /* start this far in the past; implies `complete` */
  const void* cursor;   /* from fa_cursor(). It replaces the cameras, the delay and the starting point */
  size_t cursor_size;
  bool complete;        /* wait for every saved frame, within fa_set_patience() */
  bool decode_order;    /* fill `to_decode` */
  bool instant_picture; /* `to_decode` starts each camera from the keyframe before it was added */
  bool keep_unaligned;  /* fill `unaligned` */
} fa_subscriber_options;

/* What a frame's capture time rests on. One that is only assumed joins no group, but is in `to_decode`. */
// NOLINTNEXTLINE(performance-enum-size): C cannot give an enum a base type
typedef enum { FA_NO_BASIS = 0, FA_MEASURED = 1, FA_DECLARED = 2, FA_ASSUMED = 3 } fa_basis;

typedef struct {
  const char* camera;
  const void* data;
  size_t size;
  uint64_t run;       /* changes when the encoder or the agent restarts */
  uint64_t seq;       /* capture order within the run */
  int64_t instant_ns; /* this and the next two are cluster time */
  int64_t tick_ns;    /* groups with one tick make one picture of free-running cameras */
  int64_t capture_ns;
  uint32_t format; /* as its publisher gave it */
  bool key;
  uint8_t basis;        /* an fa_basis */
  uint16_t bound_100us; /* the most that `capture_ns` is off, in units of 0.1 ms; UINT16_MAX if it may be more */
} fa_frame;

/* These frames will not come. */
typedef struct {
  const char* camera;
  uint64_t run; /* 0 stands for any runs that the output could not hear of, and can come in any group */
  uint64_t first_seq;
  uint64_t last_seq; /* or FA_TO_END_OF_RUN */
  const char* reason;
} fa_gap;

typedef struct {
  const fa_frame* items;
  size_t count;
} fa_frames;

typedef struct {
  const fa_gap* items;
  size_t count;
} fa_gaps;

typedef struct {
  const char* const* items;
  size_t count;
} fa_names;

/* Everything in it lasts until the subscriber's next group. One with no frames is a heartbeat. */
typedef struct {
  uint64_t number;
  int64_t instant_ns;
  int64_t time_of_day_ns; /* the instant, since 1970 */
  fa_frames frames;       /* at most one for each camera */
  fa_gaps gaps;
  fa_names late;       /* the group left without these */
  fa_names blind;      /* these may be reaching nodes that have not been heard for over a second */
  fa_names added;      /* the first group with these */
  fa_names dropped;    /* the first group without these */
  fa_frames to_decode; /* what to feed the decoders now, in order */
  fa_frames unaligned; /* frames that `gaps` names and that exist */
  /* After fa_take_late_references(): earlier frames that are in no group and no gap. Decode them, but do not show them.
   */
  fa_frames late_references;
} fa_group;

fa_subscriber* fa_subscribe(const fa_subscriber_options* options);
/* Sleeps until a group is due. FA_NO after the timeout. Come back soon: live groups that wait too long become gaps.
 * While it connects to a node, it may stay for a twentieth of the time since the last call, and at most 100 ms. */
fa_result fa_next(fa_subscriber* subscriber, int64_t timeout_ns, const fa_group** group);
/* Ends the subscription. The last group names every frame that is still unaccounted for. fa_next() then fails. */
fa_result fa_last(fa_subscriber* subscriber, const fa_group** group);
/* Makes the current or next fa_next() return FA_NO. Any thread may call it. */
void fa_interrupt(fa_subscriber* subscriber);
fa_result fa_add_camera(fa_subscriber* subscriber, const char* camera);
fa_result fa_drop_camera(fa_subscriber* subscriber, const char* camera);
/* A live frame that just misses its group then still comes in `to_decode`, and is listed in `late_references` in place
 * of a gap. So a miss costs one picture, and not the rest of a GOP. It needs `decode_order` or `instant_picture`. */
fa_result fa_take_late_references(fa_subscriber* subscriber);
/* Where a node's link is too small for all live outputs, those with a higher priority go first: -128 to 127, 0 at
 * first. */
fa_result fa_set_priority(fa_subscriber* subscriber, int priority);
/* How long a complete output waits for a machine or a node that makes no progress: 2 minutes at first, or INT64_MAX for
 * ever. Frames that come afterwards are named in gaps whose reason is "late". */
fa_result fa_set_patience(fa_subscriber* subscriber, int64_t patience_ns);
/* Where a link is too small, the least important cameras are shed, as gaps whose reason is "shed". Among equals, those
 * that were added later go first. Each is 0 at first. */
fa_result fa_set_importance(fa_subscriber* subscriber, const char* camera, int importance);
/* The place just after the last group. The bytes last until the next call of this function. Once a complete output
 * has given a cursor, the nodes keep its frames even while it is away, until it or a successor calls fa_last().
 * Its first call, and fa_last(), wait up to 1 s for the nodes to note that. */
const void* fa_cursor(fa_subscriber* subscriber, size_t* size);
/* The same for a binding's own use: it does not make the nodes keep anything. */
const void* fa_peek_cursor(fa_subscriber* subscriber, size_t* size);
/* Why no node can be used, or which silent machine a complete output waits for, or "". It keeps trying. */
const char* fa_subscriber_problem(fa_subscriber* subscriber);
/* It says goodbye, so status does not miss the output. */
void fa_subscriber_free(fa_subscriber* subscriber);
/* The same without the goodbye, for a program that is ending because of a fault. */
void fa_subscriber_abandon(fa_subscriber* subscriber);

/* ---- Publishing ---- */

typedef struct fa_publisher fa_publisher;

typedef struct {
  const char* settings; /* a file; by default, the one that the commands would read */
  const char* socket;   /* the agent's, in place of the one in the settings */
} fa_publisher_options;

typedef struct {
  const char* name;
  uint32_t rate_frames; /* so many frames in so many seconds. Default: 60 in 1 */
  uint32_t rate_seconds;
  uint32_t ticks_per_second; /* of PTS and DTS. Default: 90000 */
  uint32_t wrap_bits;        /* where they wrap. Default: 64 */
  uint32_t format;           /* any four-character code; passed on to subscribers */
  int64_t offset_ns;         /* from the sensor to the anchor's stamp */
  int64_t declared_delay_ns; /* only for an encoder that cannot anchor: from capture to fa_send() */
} fa_camera_options;

/* Whether a camera exposes in step with the house signal. Of an undeclared one, the cluster guesses. */
// NOLINTNEXTLINE(performance-enum-size): C cannot give an enum a base type
typedef enum { FA_UNDECLARED = 0, FA_GENLOCKED = 1, FA_FREE_RUNNING = 2 } fa_genlock;

/* It succeeds while the agent is not running too, and reconnects by itself. */
fa_publisher* fa_publish(const fa_publisher_options* options);
/* It fails, and the other cameras go on, unless the rate is from one an hour to 10,000 a second, the timeline has at
 * most 10^9 ticks a second and runs for an hour before it wraps, the offset is within 10 s and the delay within 60 s.
 */
fa_result fa_open_camera(fa_publisher* publisher, const fa_camera_options* options, uint32_t* camera);
/* The same, for a camera that is known to be genlocked or free-running. */
fa_result fa_open_camera_as(fa_publisher* publisher, const fa_camera_options* options, fa_genlock genlock,
                            uint32_t* camera);
/* The same. `pts_is_a_clock` says that the PTS runs on through a frame that the camera drops, as a count of frames does
 * not. Otherwise a frame that comes late waits until a quick one or an anchor rules a drop out. */
fa_result fa_open_camera_with(fa_publisher* publisher, const fa_camera_options* options, fa_genlock genlock,
                              bool pts_is_a_clock, uint32_t* camera);
/* `time_ns` is fa_now() at the exposure whose PTS is `ticks`, taken before the encoder. One a second is enough. */
fa_result fa_anchor(fa_publisher* publisher, uint32_t camera, uint64_t ticks, int64_t time_ns);
/* In decode order. The data is copied. FA_NO if it was left out, for want of an agent or an earlier keyframe. FA_NO too
 * from an agent's crash until the next keyframe, when frames are only saved. */
fa_result fa_send(fa_publisher* publisher, uint32_t camera, const void* data, size_t size, uint64_t pts, uint64_t dts,
                  bool key);
/* After the encoder restarted, or its timestamps jumped: before the first new anchor, or else before the first new
 * frame. Frames that are inside the encoder then may be saved as unsynced. */
fa_result fa_restart_timeline(fa_publisher* publisher, uint32_t camera);
fa_result fa_close_camera(fa_publisher* publisher, uint32_t camera);
/* Why the camera is not aligned, or "". */
const char* fa_camera_problem(fa_publisher* publisher, uint32_t camera);
/* Closes every camera, and waits. FA_YES once all that fa_send() accepted is on two nodes' disks, unless frames were
 * left out for want of an agent. FA_NO too if the agent dropped some, as it does if its key forbids a camera. */
fa_result fa_finish(fa_publisher* publisher, int64_t timeout_ns);
void fa_publisher_free(fa_publisher* publisher);

#ifdef __cplusplus
}
#endif
#endif
