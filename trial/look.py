"""look.py BINARY RATES FLAG...: runs the benchmark, and prints each run with its threads' times. A rate that ends in p is profiled. One may begin with a mode and a colon."""
import collections, os, re, subprocess, sys, time

def kids(p):
    return [int(c) for t in os.listdir(f'/proc/{p}/task') for c in open(f'/proc/{p}/task/{t}/children').read().split()]

def snap(root):
    d = {}
    for p in kids(root):
        try:
            line = open(f'/proc/{p}/cmdline').read().split('\0')
            if line[1] != 'bench': continue
            cmd = str(int(line[-2]) % 2) if modes[0] in ('odd', 'even') else ''
            for t in os.listdir(f'/proc/{p}/task'):
                b = f'/proc/{p}/task/{t}/'
                r, w, _ = map(int, open(b + 'schedstat').read().split())
                s = dict(l.split(':', 1) for l in open(b + 'status'))
                d[t] = (cmd + ':' + s['Name'].strip().replace('hotshard-', '')[:4], s['Cpus_allowed_list'].strip(),
                        r / 1e9, w / 1e9, int(s['voluntary_ctxt_switches']) / 1e3, int(s['nonvoluntary_ctxt_switches']) / 1e3)
        except OSError:
            pass
    return d, time.time()

def threads(root):
    a, t0 = snap(root); time.sleep(1.5); b, t1 = snap(root)
    s = collections.defaultdict(lambda: [0] * 4)
    for t in a.keys() & b.keys():
        for i in range(4):
            s[b[t][0]][i] += (b[t][i + 2] - a[t][i + 2]) / (t1 - t0)
    return '; '.join('%s %.3f w%.1f s%.1f p%.0f' % (k, *v) for k, v in sorted(s.items()) if v[0] > .001)

def profile(most):
    out = subprocess.run('perf script -i /tmp/perf.data -F comm,ip,sym,dso --no-inline'.split(), capture_output=True, text=True).stdout
    C = collections.defaultdict(collections.Counter)
    for s in out.split('\n\n'):
        L = s.strip('\n').split('\n')
        fr = [m.groups() for l in L[1:] if (m := re.match(r'\s*\w+ (.*) \((.*)\)$', l))]
        if not fr: continue
        if 'kernel' in fr[0][1]:
            n = [f[0] for f in fr if 'kernel' in f[1]]
            sc = [x for x in n if re.match(r'__(x64|se)_sys_|asm_', x)]
            k = 'k:' + re.sub('__(x64|se)_sys_', '', sc[-1] if sc else n[-1])
            k += next(('/' + x for x in ('try_to_wake_up', '__schedule', 'tcp_v4_rcv') if x in n), '')
        else:
            k = '::'.join(re.sub(r'<[^<>]*>|hotshard_', '', fr[0][0]).split('::')[-2:])[:44]
        C[L[0].strip()][k] += 1
    for c, all in sorted(C.items(), key=lambda it: -it[1].total())[:9]:
        if c == 'swapper': continue
        t = all.total()
        print('==', c, t, 'kernel', sum(v for k, v in all.items() if k[:2] == 'k:'), ', '.join('%s %.1f' % (k, 100 * v / t) for k, v in all.most_common(min(most, 8 + t // 150))))

binary, rates, flags = sys.argv[1], sys.argv[2].split(','), sys.argv[3:]
print('#', *flags[-4:])
modes, rates = map(list, zip(*(r.rpartition(':')[::2] for r in rates)))
coming = iter(modes + [''])
def next_mode(): open('/tmp/trial.mode', 'w').write(next(coming))
next_mode()
def spans():
    if not os.path.exists('/tmp/trial.spans'): return
    rows = [list(map(int, l.split())) for l in open('/tmp/trial.spans')]
    os.remove('/tmp/trial.spans')
    print('  before/call/after', *('%.2f,%.2f' % (c[len(c) // 2] / 1e3, c[len(c) * 99 // 100] / 1e3) for c in map(sorted, zip(*rows))))
began = time.time()
p = subprocess.Popen([binary, 'bench', *flags, '--rates', ','.join(r.rstrip('p') for r in rates)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
profiled = False
for line in p.stderr:
    if '/s' in line and 'done' in line:
        print(modes.pop(0), re.sub(r'memory_servers|coordinators| ms| on time \S+| p99.9 \S+|\d+ ns, generator \d+, frames|at full shape|/s \d s: done|\| ', '', line.strip()))
        spans()
    elif 'Overwrote' not in line:
        continue
    if rates:
        time.sleep(1.8)
        next_mode()
        if rates.pop(0).endswith('p'):
            profiled = subprocess.run('perf record -q -a -g -e cpu-clock -F 999 -o /tmp/perf.data -- sleep 2'.split())
        else:
            print(' ', threads(p.pid))
for line in p.stdout:
    if re.match('a period|a batch|pool  ', line): print(re.sub(r'\s+', ' ', line)[:75], end=' | ')
print('took %.0f s' % (time.time() - began))
if profiled: profile(70)
