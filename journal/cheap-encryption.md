# Encrypting a show for little CPU

## Problem

Real shows are encrypted. With TLS, Kestrel's nodes took 1.9 to 2.0 cores where the plain show took 0.9 and a bare relay 0.57. The goal is twice the relay, so encryption could have
0.25 cores for the 1.48 GB/s that nodes decrypt and encrypt. It was taking 1.05.

The obvious cause was that a frame is encrypted again for each output. We set out to encrypt it once.

## What the cipher costs

One core of a Zen 5 guest, on records of 16 KB, with Debian 12's libraries:

| Cipher | From the cache | From memory | A record of 100 bytes |
| --- | --- | --- | --- |
| OpenSSL 3.0, AES-128-GCM | 3.8 GB/s | 3.7 GB/s | 226 ns |
| libgcrypt 1.10, GCM | 4.6 | 3.9 | 165 |
| OpenSSL, OCB | 8.0 | 6.4 | 219 |
| libgcrypt, OCB | **15.8** | **9.8** | 106 |

Only the last uses the processor's vector AES. So GCM explained 0.4 of the 1.05 cores. Most of the rest was copying: into a 16 KB record, from OpenSSL's buffer into ours, and back out on reading.
Our first guess, that repeating the work was the cost, was wrong for Kestrel, where a frame goes to only four outputs.

## Options

| Way | Cores over the plain show | What it gives up |
| --- | --- | --- |
| TLS, as it was | 1.05, measured | |
| Decrypt on arrival, encrypt once for all outputs | About 0.7, calculated: two holders each decrypt and encrypt every frame | See the next row |
| Encrypt at the agent, pass the ciphertext on, and send each frame's key inside TLS | About 0.2, calculated: a node must still check each frame before it acknowledges it | All of a camera's watchers share its frames' keys. GCM does not bind a holder of the key, so a watcher on the path could replace another's pictures. A hash that prevents it costs outputs more than TLS did. Nodes would hold each frame in two forms, or the ring's format would change. |
| The kernel's TLS | Not measured | Our test kernel lacks it, and Debian 12's has no vector AES. |
| Keep each link's own keys, with OCB and no copies | 0.23, measured | Records of our own, in place of TLS's |

We took the last, and built none of the middle three. It meets the goal, changes nothing above the socket, and keeps every security property of a link: its keys come from the TLS 1.3 handshake's exporter, as SRTP's do.
Clients written from the protocol page still get plain TLS, and so does a system in FIPS mode, where OCB is not allowed.

Encrypting once would still win where one frame goes to dozens of outputs. There the kernel's copy into each socket costs more than this cipher does, so the most that it could save is about a third.
