#!/usr/bin/python3
"""When: A gateway's client has had 4,096 cameras in all, however few at once.
Then: The gateway hangs up.

A plain client that never has more than 65 cameras at once may go on changing them.

It keeps `stage`, and swaps 64 others 70 times, as for matches whose cameras have new names. Control: the names
repeat.

Likely cause, when it was found: ClientSession::admit (src/playout/gateway/client_session.cpp) never takes a name out
of `admitted_`.
"""
from clientlib import Cameras, Closed, Plain, READY, change_cameras, start_cluster, start_gateway, steady
from faultlib import main, need


def check(control):
    show = start_cluster()
    _, path = start_gateway(show)
    Cameras(steady('stage', genlocked=True)).wait_aligned()
    client, old = Plain(path).watch(['stage']), []
    for match in range(70):
        new = [f'match-{match % 2 if control else match}-camera-{number}' for number in range(64)]
        try:
            client.send(change_cameras(add=new, drop=old))
            for _ in range(3):
                client.send(READY)
                need(client.next(5), 'no group came')
        except (Closed, ConnectionError) as error:
            return False, f'the gateway hung up at change {match + 1} of 70: {error}'
        old = new
    return True, 'all 70 changes were made'


main(check, namespace=True)
