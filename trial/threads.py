#!/usr/bin/env python3
# threads.py OUTDIR SECONDS : per-thread-name cpu, run-queue wait, switches and faults of the gateways under OUTDIR
import sys,os,time,glob,collections,re
out,secs=sys.argv[1],float(sys.argv[2])
def pids():
    r={}
    for p in glob.glob('/proc/[0-9]*'):
        try: c=open(p+'/cmdline').read()
        except: continue
        m=re.search(r'gateway-(\d+)',c)
        if out in c and m and 'config' in c: r[int(m.group(1))]=p
    return r
def snap(ps):
    r={}
    for g,p in ps.items():
        for t in glob.glob(p+'/task/*'):
            try:
                s=open(t+'/stat').read(); name=s[s.index('(')+1:s.rindex(')')]; f=s[s.rindex(')')+2:].split()
                st=open(t+'/status').read()
                v=int(re.search(r'\nvoluntary_ctxt_switches:\s+(\d+)',st).group(1)); n=int(re.search(r'nonvoluntary_ctxt_switches:\s+(\d+)',st).group(1))
                try: a=[int(x) for x in open(t+'/schedstat').read().split()[:2]]
                except: a=[(int(f[11])+int(f[12]))*1e7,0]
                r[g,t,re.sub(r'-\d+$','',name)]=(a[0]/1e6,int(f[12])*10,a[1]/1e6,v,n,int(f[7]))
            except Exception as e: pass
    return r
ps=pids(); a=snap(ps); t=time.time(); time.sleep(secs); b=snap(ps); t=time.time()-t
by=collections.defaultdict(lambda:[0]*6); mx=collections.defaultdict(float)
for k,v in b.items():
    d=[(x-y)/t for x,y in zip(v,a.get(k,[0]*6))]
    for n in (k[2],'ALL'):
        by[n]=[x+y/len(ps) for x,y in zip(by[n],d)]
    mx[k[2]]=max(mx[k[2]],d[0])
print(f'{len(ps)} gateways, each per s: cpu_ms sys_ms runq_ms sleeps preempted faults | busiest')
for n,v in sorted(by.items(),key=lambda x:-x[1][0]):
    if v[0]>0.5: print(f'{n:15}'+''.join(f'{x:7.0f}' for x in v)+f' |{mx[n]:5.0f}')
