# fit.py BITS WAITS_GLOB CPU_GLOB: each switch's effect in percent on a quarter second's p50, p99 and processor time
import sys,glob,math,collections
bits=[int(b) for b in sys.argv[1].split(',') if b]; M=2**64-1
def hashed(w):
    h=w*0x9e3779b97f4a7c15&M; h=(h^h>>30)*0xbf58476d1ce4e5b9&M; h=(h^h>>27)*0x94d049bb133111eb&M; return h^h>>31
waits=collections.defaultdict(list); cpu=collections.Counter(); gw=collections.defaultdict(list)
for f in glob.glob(sys.argv[2]):
    for l in open(f):
        t,g,w=map(int,l.split()); gw[g].append(w)
        if 30<=t%250<230: waits[t//250].append(w)
for f in glob.glob(sys.argv[3]):
    for l in open(f): w,c=l.split(); cpu[int(w)]+=float(c)
ws=[w for w in sorted(waits)[1:-1] if cpu[w]>0]
q=lambda v,p:sorted(v)[int(len(v)*p)]
def fit(y):
    x={b:{w:hashed(w)>>b&1 for w in ws} for b in bits}; e=dict.fromkeys(bits,0.); slot={}
    for _ in range(30):
        r={w:y[w]-sum(e[b]*x[b][w] for b in bits) for w in ws}; by=collections.defaultdict(list)
        for w in ws: by[w//8].append(r[w])
        r={w:r[w]-sum(by[w//8])/len(by[w//8]) for w in ws}
        for b in bits: e[b]+=.7*sum(r[w]*(x[b][w]-.5) for w in ws)/len(ws)*4
    base=sum(y[w]-sum(e[b]*x[b][w] for b in bits) for w in ws)/len(ws)
    se=2*math.sqrt(sum(v*v for v in r.values())/(len(ws)*7/8-len(bits))/(len(ws)*7/8))
    return f'{math.exp(base):.1f} '+' '.join(f'{b}:{100*(math.exp(e[b])-1):+.0f}' for b in bits)+f' se{100*se:.1f}'
print('p50',fit({w:math.log(q(waits[w],.5)/1e3) for w in ws}))
print('p99',fit({w:math.log(q(waits[w],.99)/1e3) for w in ws}))
print('cores',fit({w:math.log(cpu[w]*4) for w in ws}))
print('busiest',' '.join(f'{q(v,.5)/1e3:.0f}/{q(v,.99)/1e3:.0f}' for v in sorted(gw.values(),key=len)[::-1][:5]))
