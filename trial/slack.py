import os,re,subprocess,sys,statistics as st
rate,n=sys.argv[1],int(sys.argv[2])
p=subprocess.Popen(['target/release/hotshard','bench',*sys.argv[3:],'--duration','1','--warm-up','1','--ageing','1','--rates',','.join([rate]*n)],stdout=subprocess.DEVNULL,stderr=subprocess.PIPE,text=True)
def put(v):
    for t in os.listdir(f'/proc/{p.pid}/task'):
      for c in open(f'/proc/{p.pid}/task/{t}/children').read().split():
        for k in os.listdir(f'/proc/{c}/task'):
            try:
                if re.match('hotshard-(node|reader)',open(f'/proc/{k}/comm').read()): open(f'/proc/{k}/timerslack_ns','w').write(str(v))
            except FileNotFoundError: pass
R={1:[],50000:[]}; i=0; v=None
for l in p.stderr:
    if m:=re.search(r'p50 (\S+) p99 (\S+) .*update (\S+) ms \| (\S+) cores',l): R[v].append(list(map(float,m.groups())))
    elif 'Overwrote' not in l: continue
    v=[1,50000,50000,1][i%4]; i+=1
    if i<=n: put(v)
for v,r in R.items(): print(v,[st.median(c) for c in zip(*r)],[x[0] for x in r])
