# A gateway gained a handshake with each new connection

**Found by** a model, by reading. `HandleGatewayConnected` cleared `isTried` without the rate limit of `allowNewAttempts`. A simulated gateway that closes each connection got six handshakes of one channel in 1.7 s.

**Fix.** Both events use `allowNewAttempts`. An attempt beyond the rate is now delayed and not dropped, because a restarted gateway may be the only working one.

**Test.** `TestReconnectingGatewayGetsOneHandshakePerSecond`. **Cost.** A gateway that restarts twice within a second can be used up to 1 s later.
