#!/usr/bin/python3
"""When: A machine of the show file does not boot.
Then: No Prometheus alert fires for its cameras or recorder.

An alert of packaging/alerts.yml fires for a camera and a recorder of the show file that have not started.

A real Prometheus scrapes all three nodes, with the shipped rules. Of the show file's three machines, one with a
camera and the one with the recorder do not boot. Some alert must fire within 90 s. Control: they start, and then
lose power.

Likely cause, when it was found: series exist only for cameras and outputs that have reported
(src/apps/status/render_metrics.cpp), the rules test `== 0`, and no rule uses `framealign_problems`.
"""
import json
import os
import time
import urllib.request

from faultlib import free_port, kill, main, need, note, spawn, wait_for
from oplib import Show, camera_block, limit, record_block

WATCHED_S = 90


def check(control):
    show = Show().up(agent=False)
    rules = os.path.abspath('packaging/alerts.yml')
    targets = [f"127.0.0.1:{int(address.split(':')[1]) + 1000}" for address in show.address.values()]
    password = show.run('status', '--password')[1].strip()
    with open(show.path('prometheus.yml'), 'w') as file:
        json.dump({'global': {'scrape_interval': '5s', 'evaluation_interval': '5s'}, 'rule_files': [rules],
                   'scrape_configs': [{'job_name': 'framealign', 'static_configs': [{'targets': targets}],
                                       'authorization': {'credentials': password}}]}, file)
    port = free_port()
    spawn(['prometheus', f"--config.file={show.path('prometheus.yml')}", f"--storage.tsdb.path={show.path('tsdb')}",
           f'--web.listen-address=127.0.0.1:{port}'])

    def query(text):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f'http://127.0.0.1:{port}/api/v1/query?query={urllib.parse.quote(text)}') as answer:
                return json.load(answer)['data']['result']
        except OSError:
            return []

    show.write_show(camera_block('stage-1', 'stage') + camera_block('booth-1', 'booth')
                    + record_block(['stage-1', 'booth-1'], 'take-1'))
    show.start_machine('stage')
    others = [show.start_machine('booth'), show.start_gateway()] if control else []
    on_air = 'count(framealign_camera_on_air == 1)'
    need(wait_for(lambda: [each['value'][1] for each in query(on_air)] == ['6' if control else '3'], 50),
         'Prometheus does not see the cameras')
    need(not query('ALERTS{alertstate="firing"}'), 'an alert fires too soon')
    kill(*others)
    fired, began = set(), time.monotonic()
    while not fired and time.monotonic() - began < WATCHED_S:
        time.sleep(2)
        fired |= {each['metric']['alertname'] for each in query('ALERTS{alertstate="firing"}')}
    note(f'status: {show.problems()}')
    return bool(fired), (f'a camera and the recorder were missing for {time.monotonic() - began:.0f} s, and the alerts '
                         f'that fired were {sorted(fired)}')


limit(220)
main(check, tools=('ffmpeg', 'prometheus'), namespace=True)
