import subprocess as sp,os,sys,time,json,tempfile,shutil
D=tempfile.mkdtemp()
sp.run(['go','build','-o',D+'/','./cmd/lockledger','./surge'],check=True)
cs=sorted(os.sched_getaffinity(0)); J=lambda l:','.join(map(str,l))
up=sp.Popen(['taskset','-c',J(cs[-3:]),D+'/lockledger','up','--dir',D+'/c','--archive-size','0'],stdout=sp.PIPE,stderr=sp.DEVNULL,text=True,env=dict(os.environ,GOMAXPROCS='3'))
try:
    while not up.stdout.readline().startswith('ready'): assert up.poll() is None
    def run(*a,**env):
        t=time.time()+.7
        ps=[sp.Popen(['taskset','-c',J(cs[:-3]),D+'/surge',str(t),*map(str,a)],stdout=sp.PIPE,env=dict(os.environ,P=D+'/c/worker',GOMAXPROCS='2',**env)) for _ in range(16)]
        return [sum(x) for x in zip(*[json.load(p.stdout) for p in ps])]
    cap=max(sum(run(w,0,3000,5)[2:5])/1.5 for w in(1000,250)); print('cap',int(cap))
    for v in sys.argv[1:]:
        d,*e=v.split(','); n=12 if d=='250' else 20
        r=run(0,3*cap/16,d,n,**dict(x.split('=') for x in e)); s=[round(200*x/cap) for x in r[:n]]
        print(v,'worst',min(sum(s[i:i+4])//4 for i in range(0,n,4)),*s,'| offered %.1f writes %d%% lost %d'%(2*r[n]/n/cap,2000*r[n+1]/n/cap,r[n+2]),flush=True)
finally:
    up.terminate(); up.wait(); shutil.rmtree(D)
