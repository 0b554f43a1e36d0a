"""Hill-climbs towards the set of 64 that a variant of the draw serves worst."""
import random,sys,time
exec(open(__file__.replace("climb","seats-model")).read().split("if __name__")[0])
def climb(a):
    v,seed,col=a; r=random.Random(seed); t=time.time()
    cur=min((layout(seed*100+i,64) for i in range(15)),key=lambda l:judge((v,l,64))[col]); sc=judge((v,cur,128))[col]
    while time.time()-t<14:
        n=cur[:]; src=r.choice(n)[1:]; dst=(r.choice([src[0],r.choice(n)[1],r.randrange(9)]),r.choice([src[1],r.choice(n)[2],r.randrange(4),None]))
        for m in [m for m in n if m[1:]==src][:r.choice([1,1,2,4,30])]: n[m[0]]=(m[0],*dst)
        s=judge((v,n,128))[col]
        if s<=sc: cur,sc=n,s
    return [round(x,3) for x in judge((v,cur,1024))],sorted(Counter(m[1:] for m in cur).items(),key=str)
with Pool(4) as p:
    for v,col in [(sys.argv[1],0),(sys.argv[1],2)]:
        for x in sorted(p.map(climb,[(v,s,col) for s in range(12)]),key=lambda x:x[0][col])[:3]: print(v,col,*x,flush=True)
