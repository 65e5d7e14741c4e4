"""Runs one unmodified OpenStack service.

Arguments: SERVICE STATE_DIRECTORY PORT, or nova STATE_DIRECTORY HOST_COUNT.
"""
import os
import sys
from collections.abc import Callable

service_name, state_directory, *arguments = sys.argv[1:]
del sys.argv[1:]


def serve_wsgi(application: Callable) -> None:
    from socketserver import ThreadingMixIn
    from wsgiref.simple_server import WSGIServer, make_server

    class ThreadingServer(ThreadingMixIn, WSGIServer):
        daemon_threads = True

    make_server("127.0.0.1", int(arguments[0]), application, ThreadingServer).serve_forever()


if service_name == "keystone":
    os.environ["OS_KEYSTONE_CONFIG_DIR"] = state_directory
    from keystone.server import wsgi
    serve_wsgi(wsgi.initialize_public_application())
elif service_name == "placement":
    os.environ["OS_PLACEMENT_CONFIG_DIR"] = state_directory
    from placement import wsgi
    serve_wsgi(wsgi.init_application())
elif service_name == "nova":
    # The fake:/ transport is in-process, so all Nova services share this process and need no message broker.
    import nova.monkey_patch  # noqa: F401
    import eventlet
    from oslo_log import log
    from nova import config, objects, service
    objects.register_all()
    config.parse_args(["nova", "--config-file", f"{state_directory}/nova.conf"])
    log.setup(config.CONF, "nova")
    service.Service.create(binary="nova-conductor", topic="conductor").start()
    service.Service.create(binary="nova-scheduler", topic="scheduler").start()
    for index in range(1, int(arguments[0]) + 1):
        service.Service.create(binary="nova-compute", topic="compute", host=f"compute{index}").start()
    service.WSGIService("osapi_compute").start()
    open(f"{state_directory}/nova.ready", "w").close()
    while True:
        eventlet.sleep(60)
else:
    sys.exit(f"Unknown SERVICE: {service_name}")
