import json,sys
for p in sys.argv[1:]:
    try: r=json.load(open(p))
    except Exception as e: print(p,'ERR',e); continue
    ev=sum(g['confirmed_per_s'] for g in r['groups'].values())
    print(p.split('/')[-1],'ok' if r['ok'] else 'FAIL','cores %.2f us/ev %.0f'%(r['server']['cpu_cores'],r['server']['cpu_cores']*1e6/ev),'lag %.0f'%r['generator']['lag_ms']['p99'],' '.join('%s %.0f/%.0f'%(n,g['excess_ms']['p50'],g['excess_ms']['p99']) for n,g in r['groups'].items()))
    if r.get('faults'):
        ws=[w['metrics'] for w in r['server']['windows'] if w['start_s']==5]
        t=lambda k:sum(w.get(k,0) for w in ws)
        print('  cores %.2f writes/s %d rss %d'%(t('process_cpu_seconds_total')/5,t('lineal_gateway_sent_envelopes_total')/5,t('process_resident_memory_bytes')>>20 if type(t('process_resident_memory_bytes'))==int else 0),[[(round(w['excess_ms']['p99']),round(w['max_lag_ms'])) for w in g['windows'][1:5]] for g in r['groups'].values()])
