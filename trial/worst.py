# worst.py WAITS QUEUES: the slowest half seconds of a gateway: wait ms, socket KB, receiving thread's run% and wait%
import sys,collections
w=collections.defaultdict(int); s=collections.defaultdict(list)
for l in open(sys.argv[1]): t,g,x=map(int,l.split()); w[t//500,g]=max(w[t//500,g],x)
for l in open(sys.argv[2]): t,g,*r=map(int,l.split()); s[t//500,g].append((t,*r))
ks=sorted((k for k in w if len(s[k])>3),key=w.get,reverse=True)
def show(k):
    v=s[k]; d=lambda i:(v[-1][i]-v[0][i])/(v[-1][0]-v[0][0])/1e4
    return f'g{k[1]} {w[k]//1000}ms {max(x[1] for x in v)>>10}KB {d(2):.0f}+{d(3):.0f}%'
print('worst',', '.join(map(show,ks[:4])),'; median',show(ks[len(ks)//2]))
