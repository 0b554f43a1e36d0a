# queues.py OUTDIR: each gateway's socket queue and receiving thread's time, every 50 ms
import sys,time,glob,re,os
gs={}
for p in glob.glob('/proc/[0-9]*'):
    try:
        c=open(p+'/cmdline').read(); m=re.search(r'gateway-(\d+)',c)
        if sys.argv[1] in c and m and 'config' in c:
            gs[int(m[1])]=({os.readlink(f)[8:-1] for f in glob.glob(p+'/fd/*')},[t for t in glob.glob(p+'/task/*') if open(t+'/comm').read().strip()=='net-receive'][0])
    except OSError: pass
try:
  while gs:
    time.sleep(.05); q={f[9]:int(f[4].split(':')[1],16) for f in map(str.split,open('/proc/net/udp').readlines()[1:])}
    for g,(inodes,t) in gs.items(): print(int(time.time()*1e3),g,max(q.get(i,0) for i in inodes),*open(t+'/schedstat').read().split()[:2])
except OSError: pass
