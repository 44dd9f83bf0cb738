# A-273: After an interrupted shrink, the delta nodes cannot grow while one is down

**How it showed.** An independent test of scaling, by a model, found it. `silt scale --role delta 4` had not returned after 150 s.

**Cause.** It saw the draining node out before it started the new one, which was the only place for that node's tablets.

**Fix.** New delta nodes are started first.

**Test.** The cases of A-273.

**Cost.** None.

**Not changed.** With no new node, a draining one still waits until two others run.
