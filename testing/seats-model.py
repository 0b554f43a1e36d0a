import random, sys, itertools
from collections import Counter
from multiprocessing import Pool
def quorum(n): return (n+5)//2
def caps7(W,K,sizes,share):
    N=sum(sizes.values()); caps={z:(min(W-K,-(-W*n//N) if share else W) if z is not None and N-n>=quorum(N) else W) for z,n in sizes.items()}
    off={z:n*(N+W) for z,n in sizes.items()}
    while sum(min(off[z],2*N*caps[z]) for z in sizes)<2*N*W:
        held=[z for z in sizes if caps[z]<W and off[z]>2*N*caps[z]]; caps[min(held[1:],key=caps.get)]+=1
    return caps
def v7(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); c=caps7(W,K,zs,True); pc=caps7(W,K,Counter(m[2] for m in order),False)
    due={z:min(c[z],W*n//N) for z,n in zs.items()}; w=[]; sz=Counter(); sp=Counter()
    for al,b in [(due,0),(c,0),(c,1),(c,W)]:
        end=N
        for i,m in enumerate(order):
            if i>=end or len(w)==W: break
            if m==leader or m in w or sz[m[1]]>=al[m[1]]: continue
            if sp[m[2]]<pc[m[2]]+b: w.append(m); sz[m[1]]+=1; sp[m[2]]+=1
            else: end=(N+W)//2
    return w
def uncapped(W,K,order,leader):
    return [m for m in order if m!=leader][:W] if random.random()<.25 else v7(W,K,order,leader)
def make(passes):
  def f(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); ps=Counter(m[2] for m in order); w=[]; sz=Counter(); sp=Counter()
    for share,small,large,cut in passes(W,K):
        end=N
        lim=lambda n: small if 10*n<=3*N else large if N-n>=quorum(N) else W
        for i,m in enumerate(order):
            if i>=end or len(w)==W: break
            _,z,p=m
            al={'f':W*zs[z]//N,'c':-(-W*zs[z]//N),'a':W,'s':(lambda c:c if c<W-K else W)(-(-W*zs[z]//N))}[share]
            if m==leader or m in w or sz[z]>=al: continue
            ok=sz[z]<lim(zs[z]) and (p is None or sp[p]<lim(ps[p])) and all(sz[z]+k<small for o,k in sz.items() if o!=z and 10*(zs[z]+zs[o])<=3*N)
            if ok: w.append(m); sz[z]+=1; sp[p]+=1
            elif cut: end=(N+W)//2
        if len(w)==W: break
    return w
  return f
def A(W,K):
    s=W-K; yield 'f',s,s,1
    for m in range(s,W+1): yield 'c',m,m,1; yield 'a',m,m,1
def B(W,K):
    s=W-K; yield 'f',s,s,1
    for m in (s,s+1): yield 'c',m,m,1; yield 'a',m,m,1
    for m in range(s+1,W+1): yield 'a',s+1,m,0
    yield 'a',W,W,0
def C(W,K):
    s=W-K; yield 'f',s,s,1
    for m in (s,s+1): yield 'c',m,m,1; yield 'a',m,m,1
    for m in range(s+1,W+1): yield 'a',m,m,0;  yield 'a',m,m+1,0
def D(W,K):
    s=W-K; yield 'f',s,s,1
    for m in (s,s+1): yield 'c',m,m,1; yield 'a',m,m,1
    for m in range(s+1,W+1): yield 'a',m,m,0
def E(W,K):
    s=W-K; yield 'f',s,s,1
    for m in (s,s+1): yield 's',m,m,1; yield 'a',m,m,1
    for m in range(s+1,W+1): yield 'a',m,m,0
def F(W,K):
    s=W-K; yield 'f',s,s,1
    for m in range(s,W+1): yield 's',m,m,1; yield 'a',m,m,1
def G(W,K):
    s=W-K; yield 'f',s,s,1; yield 's',s,s,1; yield 'a',s,s,1
    for m in range(s+1,W+1): yield 's',m,m,0; yield 'a',m,m,0
def H(W,K):
    s=W-K; yield 'f',s,s,1
    for m in range(s,W+1): yield 'a',m,m,m==s
def retry(spare_first,tries):
  def f(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); ps=Counter(m[2] for m in order); s=W-K; half=(N+W)//2
    order=[m for m in order if m!=leader]; ok=lambda n:N-n>=quorum(N)
    for most in range(4 if W==10 else 2,W+1):
      for k in range(tries):
        o=order[k:]+order[:k]; w=[]; sz=Counter(); sp=Counter()
        for floor,lim,first,end in [(1,s,s,half),(0,s,s,half)]+[(0,most,s,half)]*spare_first+[(0,most,most,N)]:
          for m in o[:end]:
            _,z,p=m
            if len(w)==W: return w
            if m in w or floor and sz[z]>=W*zs[z]//N: continue
            if ok(zs[z]) and sz[z]>=(first if z==o[0][1] else lim): continue
            if p is not None and ok(ps[p]) and sp[p]>=(first if p==o[0][2] and spare_first else lim): continue
            if any(sz[z]+c>=lim for y,c in sz.items() if y!=z and 10*(zs[z]+zs[y])<=3*N): continue
            w.append(m); sz[z]+=1; sp[p]+=1
        if len(w)==W: return w
  return f
def led(cut,tries):
  def f(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); ps=Counter(m[2] for m in order); s=W-K; half=(N+W)//2
    order=[m for m in order if m!=leader]; ok=lambda n:N-n>=quorum(N); _,lz,lp=leader
    for most in range(4 if W==10 else 2,W+1):
      for k in range(tries):
        o=order[k:]+order[:k]; w=[]; sz=Counter(); sp=Counter()
        for floor,lim,own,end in [(1,s,s,half),(0,s,s,half),(0,s,most,half)]+[(0,most,most,half)]*cut+[(0,most,most,N)]:
          for m in o[:end]:
            _,z,p=m
            if len(w)==W: return w
            if m in w or floor and sz[z]>=W*zs[z]//N: continue
            if ok(zs[z]) and sz[z]>=(own if z==lz else lim): continue
            if p is not None and ok(ps[p]) and sp[p]>=(own if p==lp else lim): continue
            if any(sz[z]+c>=(own if lz in (y,z) else lim) for y,c in sz.items() if y!=z and 10*(zs[z]+zs[y])<=3*N): continue
            w.append(m); sz[z]+=1; sp[p]+=1
        if len(w)==W: return w
  return f
def free(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); ps=Counter(m[2] for m in order); s=W-K; half=(N+W)//2; full=order
    order=[m for m in order if m!=leader]; ok=lambda n:N-n>=quorum(N); _,lz,lp=leader
    for k,passes in [(0,[(1,3,3,half),(0,3,3,half)])]+[(k,[(0,3,3,half),(0,3,4,half),(0,4,4,N)]) for k in range(10)]:
        o=order[k:]+order[:k]; w=[]; sz=Counter(); sp=Counter()
        for floor,lim,own,end in passes:
          for m in o[:end]:
            _,z,p=m
            if m in w or floor and sz[z]>=W*zs[z]//N: continue
            if ok(zs[z]) and sz[z]>=(own if z==lz else lim): continue
            if p is not None and ok(ps[p]) and sp[p]>=(own if p==lp else lim): continue
            if any(sz[z]+c>=(own if lz in (y,z) else lim) for y,c in sz.items() if y!=z and 10*(zs[z]+zs[y])<=3*N): continue
            w.append(m); sz[z]+=1; sp[p]+=1
            if len(w)==W: return w
    return v7(W,K,full,leader)
def ranked(later):
  def f(W,K,order,leader):
    N=len(order); zs=Counter(m[1] for m in order); ps=Counter(m[2] for m in order); half=(N+W)//2; full=order
    order=[m for m in order if m!=leader]; ok=lambda n:N-n>=quorum(N); _,lz,lp=leader
    for k,passes in [(0,[(1,3,3,3,1),(0,3,3,3,1)])]+[(k,later) for k in range(10)]:
        o=order[k:]+order[:k]; w=[]; sz=Counter(); sp=Counter()
        for floor,lim,own,big,cut in passes:
          for m in o[:half if cut else N]:
            _,z,p=m
            if m in w or floor and sz[z]>=W*zs[z]//N: continue
            if ok(zs[z]) and sz[z]>=(own if z==lz else lim): continue
            if p is not None and ok(ps[p]) and sp[p]>=(big if 10*ps[p]>3*N else own if p==lp else lim): continue
            if any(sz[z]+c>=(own if lz in (y,z) else lim) for y,c in sz.items() if y!=z and 10*(zs[z]+zs[y])<=3*N): continue
            w.append(m); sz[z]+=1; sp[p]+=1
            if len(w)==W: return w
    return v7(W,K,full,leader)
  return f
V={'O':ranked([(0,3,3,3,1),(0,3,4,4,1),(0,3,4,10,1),(0,4,4,10,0)]),'P':ranked([(0,3,3,3,1),(0,3,4,4,1),(0,4,4,4,1),(0,4,4,10,0)]),'Q':ranked([(0,3,3,3,1),(0,3,3,4,1),(0,3,4,4,1),(0,3,4,10,1),(0,4,4,10,0)]),'N':free,'L':led(0,10),'M':led(0,1),'I':retry(0,10),'J':retry(1,10),'K':retry(1,1),'E':make(E),'F':make(F),'G':make(G),'H':make(H),'v7':v7,'uncapped':uncapped,'A':make(A),'B':make(B),'C':make(C),'D':make(D)}
def layout(seed,N):
    r=random.Random(seed); nz=r.choice([2,3,3,4,4,4,5,5,6,7,9,12]); np_=r.randint(1,8); e=r.choice([.3,1,2,3])
    zw=[r.random()**e for _ in range(nz)]; pw=[r.random()**e for _ in range(np_)]; mixed=r.choice([0,1,2,50])
    zp=[r.choices(range(np_),pw,k=mixed) or [None] for _ in range(nz)]
    return [(i,z,r.choice(zp[z])) for i,z in enumerate(r.choices(range(nz),zw,k=N))]
def judge(a):
    v,ms,T=a; N=len(ms); W,K,R=(10,7,6) if N>10 else (7,5,5); random.seed(1); L=ms[:]; sp=min(4,(N-W-1)//4); ds=[]
    for t in range(T):
        if t%N==0: random.shuffle(L)
        near={L[(t+d)%N] for d in range(-sp,sp+1)}; o=ms[:]; random.shuffle(o); o.sort(key=lambda m:m in near)
        w=V[v](W,K,o,L[t%N]); assert len(w)==W; ds.append((L[t%N],set(w)))
    Z=[{m for m in ms if m[1]==z} for z in {m[1] for m in ms}]; P=[{m for m in ms if m[2]==p} for p in {m[2] for m in ms}-{None}]
    small=[l for l in Z+P+[a|b for a,b in itertools.combinations(Z,2)] if 10*len(l)<=3*N]
    big=lambda G:[l for l in G if 10*len(l)>3*N and N-len(l)>=quorum(N)]
    out=[]
    for ls in small,big(Z),big(P):
        out+= [min([sum(ld not in l and len(w&l)<=W-K for ld,w in ds)/T for l in ls],default=1), max([sum(len(w&l)>W-R for _,w in ds)/T for l in ls],default=0)]
    return out+[max(sum(m in w for _,w in ds) for m in ms)/T]
def fixed(*cells): return [(i,z,p) for i,(z,p) in enumerate((z,p) for z,p,n in cells for _ in range(n))]
FIX=[fixed((0,None,30),(1,None,4),(2,0,15),(3,0,15))]+[fixed((0,None,29),(1,None,5),(2,0,14),(3,0,10),(4,0,6))]+[fixed(*[(i,None,n) for i,n in enumerate(x)]) for x in [(16,16,16,16),(24,24,8,8),(28,28,4,4),(30,30,2,2),(22,21,21),(30,17,15,2),(21,20,20,1,1,1),(10,9,9,9,9,9,9),(30,30,4),(19,19,19,7)]]+[fixed((0,0,24),(1,1,24),(0,2,4),(1,2,4),(2,2,4),(3,2,4))]
if __name__=='__main__':
  with Pool(4) as p:
    for N in map(int,sys.argv[2].split(',')):
      ls=[layout(s,N) for s in range(int(sys.argv[3]))]
      for v in sys.argv[1].split(','):
        rs=p.map(judge,[(v,l,256) for l in ls]); c=list(zip(*rs))
        print(N,v.ljust(8),*[f"{n}: minrun {min(c[i]):.2f} dead {sum(x<.02 for x in c[i])} mean {sum(c[i])/len(rs):.2f} maxwait {max(c[i+1]):.2f} mean {sum(c[i+1])/len(rs):.5f} |" for n,i in [('small',0),('bigZ',2),('bigP',4)]],f"busiest {max(c[6]):.2f} mean {sum(c[6])/len(rs):.2f}",flush=True)
  with Pool(4) as p:
    for v in sys.argv[1].split(','):
      for l,r in zip(FIX,p.map(judge,[(v,l,2048) for l in FIX])): print(v,list(Counter(m[1:] for m in l).values()),*[f'{x:.3f}' for x in r])
