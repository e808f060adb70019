# Reading RTSP and FLV ourselves

## The problem
Models that played real devices against `ingest` found that libavformat 5.1 hides too much of both.

- It keeps an RTSP session alive only as packets come, so a still of over a minute cost the rest of its GOP.
- It keeps only a camera's last challenge, and knows only MD5.
- It drops RTP's marker, so a picture of several slices waited out a still. It told of lost packets only in its log, and of unreadable sound not at all.
- It does not know Enhanced RTMP, in which OBS sends HEVC.

## Options
| Option | For | Against |
| --- | --- | --- |
| Wait for a newer libavformat | No code | Debian 12 keeps 5.1, and it would cure only RTMP |
| libcurl for RTSP | Has keep-alives and digests | A new dependency for six requests. It leaves SDP and the session's steps to us anyway. It was not tried. |
| Our own session, into the RTP reader that SDP files already use | No I/O in it, so it is tested and fuzzed in memory. One path for all RTP. | About 600 lines, which no real camera has met |

We chose the last. RTMP's connection stays with libavformat, and only its tags are read here.

## Choices within it
- The strongest digest is tried first, and then the others, since a camera may offer a hash that an account is not set up for. Basic is never used beside a digest.
- A redirection to another host does not get the password.
- A session that answers its keep-alives is trusted through any still. One that never has is given up after 60 s only if a second call is turned away.
- Sound follows its sender reports by at most 20 µs a packet, since a step of the camera's clock reaches one track's reports before another's.
- AAC that keeps its ADTS header inside RTP is carried. With no `config` it is refused: the rate and channels could be guessed, but not the profile.
