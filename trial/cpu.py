# cpu.py OUTDIR: the gateways' processor time in each quarter second, until they end
import sys,time,glob,re
def ours(p):
    try: c=open(p+'/cmdline').read()
    except OSError: return False
    return sys.argv[1] in c and re.search(r'gateway-\d+',c) and 'config' in c
pids=[int(p[6:]) for p in glob.glob('/proc/[0-9]*') if ours(p)]
last=None
while pids:
    time.sleep(.25-time.time()%.25)
    try: now=sum(time.clock_gettime((~p<<3)|2) for p in pids)
    except OSError: break
    if last: print(round(time.time()*4)-1,now-last,flush=True)
    last=now
