import sys,collections,subprocess
def load(f):
    d={}
    for b in open(f).read().split('\n\n'):
        L=[l for l in b.split('\n') if l and l[0] not in '#:']
        if len(L)>3: d[L[0],L[1]]=[int(x) for x in L[3:3+int(L[2])]]
    return d
def cut(d,share):
    a=sorted((x for v in d.values() for x in v),reverse=True); t=sum(a)*share; s=0
    for x in a:
        s+=x
        if s>=t: return x
T={t:load(t+'.txt') for t in('full','tok')}
for n in('old','new'):
    d=load(n+'.txt'); hot,cold=cut(d,.99),cut(d,.999999)
    for t,g in T.items():
        tot=nh=c=0; who=collections.Counter()
        for k,v in g.items():
            for x,y in zip(v,d.get(k,[0]*len(v))):
                tot+=x; nh+=x*(y<hot)
                if y<=cold: c+=x; who[k[0]]+=x
        print(n,t,'not hot %.2f%% cold %.3f%%'%(100*nh/tot,100*c/tot),hot,cold)
        for k,x in who.most_common(4): print('    %.3f'%(100*x/tot),k[-130:])
