#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <stdint.h>
#include <string.h>
#include <pthread.h>
#include <semaphore.h>
#include <sched.h>
#include <time.h>
#include <unistd.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <sys/uio.h>
struct sa{uint32_t size,policy;uint64_t flags;int32_t nice;uint32_t prio;uint64_t runtime,deadline,period;};
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e6+t.tv_nsec/1e3;}
static void work(double us){double l=now(),d=0;while(d<us){double n=now();if(n-l<5)d+=n-l;l=n;}}
static void slice(int us){struct sa s={sizeof s,0,0,0,0,us*1000ul};syscall(SYS_sched_setattr,0,&s,0);}
static void pin(int c){cpu_set_t s;CPU_ZERO(&s);if(c<0)for(int i=0;i<64;i++)CPU_SET(i,&s);else CPU_SET(c,&s);sched_setaffinity(0,sizeof s,&s);}
#define N 600
sem_t sem[2];volatile double t0;volatile int acpu;double lat[2][N],dur[N];int same,SL,PIN,W;
int cmp(const void*a,const void*b){return (*(double*)a>*(double*)b)-(*(double*)a<*(double*)b);}
void pr(char*n,double*v){qsort(v,N,8,cmp);printf(" %s %.0f/%.0f/%.0f",n,v[N/2],v[N*9/10],v[N*99/100]);}
void*b(void*p){long k=(long)p;slice(SL);pin(PIN?k+2:-1);for(int i=0;i<N;i++){sem_wait(&sem[k]);lat[k][i]=now()-t0;same+=sched_getcpu()==acpu;work(W);}return 0;}
int main(int c,char**v){
 for(PIN=0;PIN<2;PIN++)for(SL=100;SL<=1500;SL*=15)for(W=30;W<=1000;W*=5){if(PIN&&SL>100)continue;pthread_t t[2];same=0;slice(SL);pin(-1);for(long k=0;k<2;k++){sem_init(&sem[k],0,0);pthread_create(t+k,0,b,(void*)k);}pin(PIN?1:-1);
  for(int i=0;i<N;i++){usleep(1000);acpu=sched_getcpu();t0=now();sem_post(sem);sem_post(sem+1);work(W);dur[i]=now()-t0-W;}
  for(int k=0;k<2;k++)pthread_join(t[k],0);printf("pin %d slice %4d work %3d same %2d%%",PIN,SL,W,same*50/N);pr("first",lat[0]);pr("second",lat[1]);pr("waker-extra",dur);puts("");}
 pin(-1);slice(100);void*buf=aligned_alloc(4096,1<<20);memset(buf,1,1<<20);
 for(int m=0;m<4;m++){int f=open(v[1],O_WRONLY|O_CREAT|O_TRUNC|O_DIRECT,0600);if(m<2){for(int i=0;i<20;i++)pwrite(f,buf,1<<20,i<<20);fsync(f);}
  for(int i=0;i<N;i++){usleep(1000);double t=now();struct iovec io={buf,28672};pwritev2(f,&io,1,i*28672,m%2?RWF_DSYNC:0);if(m%2==0)fdatasync(f);dur[i]=now()-t;}
  printf("%s %s",m<2?"overwrite":"append",m%2?"dsync":"fdatasync");pr("",dur);puts("");close(f);}unlink(v[1]);
 int f=timerfd_create(CLOCK_MONOTONIC,0);for(int i=0;i<N;i++){struct itimerspec s={{0},{0,500000}};double t=now();timerfd_settime(f,0,&s,0);dur[i]=now()-t;uint64_t x;read(f,&x,8);lat[0][i]=now()-t-500;}pr("settime",dur);pr("late",lat[0]);puts("");
}
