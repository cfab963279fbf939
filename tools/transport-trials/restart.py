"""restart.py MS COMMAND...: restarts BBR on the TCP sockets of the command's children."""
import ctypes, os, socket, subprocess, sys, time, glob
ms = float(sys.argv[1]); child = subprocess.Popen(sys.argv[2:]); libc = ctypes.CDLL(None)
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
held, scanned = {}, 0
while child.poll() is None:
    time.sleep(ms / 1000)
    if time.time() - scanned > 2:
        scanned = time.time()
        try:
          for pid in [int(p) for f in glob.glob(f"/proc/{child.pid}/task/*/children") for p in open(f).read().split()]:
            pidfd = os.pidfd_open(pid)
            for fd in os.listdir(f"/proc/{pid}/fd"):
                name = os.readlink(f"/proc/{pid}/fd/{fd}")
                if name.startswith("socket") and name not in held:
                    s = socket.socket(fileno=libc.syscall(438, pidfd, int(fd), 0))
                    held[name] = s if s.proto == 6 else s.close()
            os.close(pidfd)
        except (OSError, ValueError): pass
    for s in held.values():
        if s: s.setsockopt(6, 13, b"reno"); s.setsockopt(6, 13, b"bbr")
