"""A pair of routers, whose destination `program` shows the camera `wide`. The other camera is `goal`."""
import collections

from faultlib import free_port, need, wait_for

Router = collections.namedtuple('Router', 'at process')


def route(cluster, routers, *words):
    """What it prints, which is nothing if it fails."""
    return cluster.run('route', *words, *(f'--at={router.at}' for router in routers))[1].strip()


def start_pair(cluster, machines):
    for camera in ('wide', 'goal'):
        cluster.test_picture(camera)
    cluster.watch_live(['wide', 'goal']).stop()
    key, routers = cluster.issue_key('truck', 'node'), []
    for name, machine in zip('ab', machines):
        at = f"{cluster.network.address[machine] if cluster.network else '127.0.0.1'}:{free_port()}"
        options = f'--pair truck --name router-{name} --routes routes-{name} --listen {at} --destination program=wide'
        routers.append(Router(at, cluster.start('router', *options.split(), '--key', key, on=machine)))
    need(wait_for(lambda: all(route(cluster, [each]) for each in routers), 20), 'the routers did not start')
    return routers
