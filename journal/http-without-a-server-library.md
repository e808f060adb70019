# The status page needs a parser, not a server library

**Problem.** The page ran cpp-httplib's `process_request` on a stream of our own. That function is not public, and its signature
differs between Debian 12's version and Debian 13's, so the project did not build there.

| Option | Verdict |
| --- | --- |
| cpp-httplib's public `listen` | We had left it for cause: it queues connections without limit, reads headers without end, and stops for good when one `accept` fails. Nor can it serve TLS and a redirect on one port. |
| One call for each version | Still private, so the next release breaks it again. |
| Boost.Beast | Debian 12's Boost packages conflict with one another, and it brings a second Asio. |
| llhttp | Not packaged in Debian 12. |
| http-parser | Chosen. It is in both, and is all that we used of the library. It gets no new features, and llhttp has nearly the same interface for when Debian 12 is dropped. |

The tests keep cpp-httplib as their client, so the two ends share no code. One trap: constructing that library's server made the whole
process ignore SIGPIPE, which OpenSSL's writes relied on. The web server now does that itself.
