package client

// SaveRenewedCredential is the OnRenew of a session from Open.
var SaveRenewedCredential = (*Session).saveRenewedCredential
