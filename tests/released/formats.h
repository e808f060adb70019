#pragma once

#include "released/field_walk.h"
// The rest must come after it.
#include "agent/uplink/agent_note.h"
#include "agent/uplink/spool_format.h"
#include "agent/uplink/spool_lineage.h"
#include "apps/show/plan.h"
#include "apps/status/model/logbook.h"
#include "base/wire/bend_messages.h"
#include "base/wire/crystal_stamps.h"
#include "base/wire/encoder_messages.h"
#include "base/wire/group_messages.h"
#include "base/wire/hold.h"
#include "base/wire/ledger_messages.h"
#include "base/wire/manifest.h"
#include "base/wire/recalled_members.h"
#include "base/wire/reports.h"
#include "base/wire/route_messages.h"
#include "base/wire/session.h"
#include "base/wire/show_messages.h"
#include "base/wire/store_messages.h"
#include "base/wire/time_messages.h"
#include "base/wire/view.h"
#include "cluster/conductor/messages.h"
#include "media/out/record/record_state.h"
#include "node/store/lasting_facts.h"
#include "node/store/ring/ring_format.h"
#include "platform/access/keys.h"
#include "platform/access/revocations.h"
#include "playout/copier/chunk.h"
#include "playout/output/cursor.h"

namespace framealign::released {

template <class... Types>
struct Formats {
  static void for_each(auto visit) { (visit(Types{}), ...); }
};

using Messages =
    Formats<OpenCamera, Anchor, EncodedFrame, Doubt, CloseCamera, CameraState, FrameTaken, FramesSaved, Watch,
            ChangeCameras, Rank, Ready, Trouble, GroupFrame, GroupSeal, AskHold, HoldAnswer, PutHold, HoldReceipt,
            HoldReminders, ListRuns, PollRuns, Inventory, FetchEntries, CancelFetch, FetchedEntry, FetchEnded,
            CatalogNews, FollowCatalog, CatalogKept, CalledClosed, RecalledMembers, AgentReport, OutputReport,
            ShowReport, StatusRequest, KeepLogbook, Dismiss, NodeReport, Command, CommandDone, RouteRequest,
            RouteAnswer, PassphraseRequest, PassphraseAnswer, Hello, Welcome, Goodbye, Heartbeat, FollowView, Resume,
            ListCameras, CameraList, Claim, ClaimAnswer, Release, Put, Relay, Expect, Dropped, Receipt, Survey,
            Holdings, CatchUpRequest, CatchUpAnswer, Subscribe, Unsubscribe, ChooseSource, Advance, Padding, Want,
            Fetch, Delivery, Notices, Presence, Lookup, Found, View, PhaseReport, conductor::Charter,
            conductor::PhaseRelay, Revoke, RevokeDone>;
using Datagrams = Formats<conductor::Beacon, TimeProbe, TimeReply, CrystalStamps, BendQuestion, BendAnswer, Voucher>;
using Stored = Formats<Manifest, Watermark, SourceClosure, Hold, CatalogRecord, Facts, BatchHeader, BatchIndex,
                       RingLabel, AgentNote, SpoolHead, SpoolRecord, SpoolIndex, SpoolSources, Logbook, show::Plan,
                       Cursor, ChunkHead, media::Checkpoint>;

void for_each_format(auto visit) {
  Messages::for_each(visit);
  Datagrams::for_each(visit);
  Stored::for_each(visit);
}

// Without its namespaces, and with its number if it is a message.
template <class T>
std::string title_of(const T& /*format*/) {
  std::string_view name = __PRETTY_FUNCTION__;
  name = name.substr(name.find("T = "));
  name = name.substr(0, name.find_first_of(";]"));
  name = name.substr(name.rfind(':') + 1);
  if constexpr (requires { T::kType; }) return fmt::format("{}_{}", name, static_cast<int>(T::kType));
  return std::string(name);
}

}  // namespace framealign::released
