import re,sys,math,statistics as st
L=open(sys.argv[1]).read().split('\n'); r={'odd':[],'even':[]}; own={0:[],1:[]}
for a,b in zip(L,L[1:]):
    m=b.split(' ')[0]
    if m in r:
        v={(int(h),t):float(c) for h,t,c in re.findall(r'(\d):(\w+) (\S+)',a)}
        s=[v[h,'gene']+v.get((h,'node'),0) for h in(0,1)]; r[m].append(math.log(s[1]/s[0]))
        for h in (0,1): own[int((h==1)==(m=='odd'))].append(v.get((h,'node'),0))
print('gain %.2f%% +- %.2f'%(50*(st.mean(r['odd'])-st.mean(r['even'])),50*math.sqrt(sum(st.variance(x)/len(x) for x in r.values()))),'own new/old',[round(st.median(x),4) for x in own.values()],len(r['odd']))
