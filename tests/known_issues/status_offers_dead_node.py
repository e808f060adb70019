#!/usr/bin/python3
"""When: A status page's node dies after another, or its key is revoked.
Then: The page offers the dead node. After a revocation it keeps the old data, and blames the node.

Only the first is tried. Control: the other node is alive, and must be offered.

Likely cause: `drawStale` (src/apps/status/page/page.js) lists every node, whatever its state.
"""
import time

from faultlib import main, need, wait_for
from oplib import Show
from pagelib import TOOLS, browse, status_url, texts


def check(control):
    show = Show().up()
    browser = browse(status_url(show, 'a'))
    need(wait_for(lambda: len(texts(browser, '#nodes button')) == 3, 15), 'the page lists no nodes')
    time.sleep(3)
    if not control:
        show.kill('b')
        need(wait_for(lambda: 'down' in texts(browser, '#nodes td'), 20), 'the page does not say that b is down')
    show.kill('a')
    offered = need(wait_for(lambda: texts(browser, '#stale a'), 15), 'the page offers no node')
    return offered == (['b', 'c'] if control else ['c']), f'the page offers {offered}'


main(check, tools=TOOLS)
