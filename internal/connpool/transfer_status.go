package connpool

// HasReadInTransit reports that reads are delayed by the bandwidth of a link, and not by an outage.
func (p *Pool) HasReadInTransit() bool {
	now := p.lockHost()
	defer p.mutex.Unlock()
	return p.host.HasReadInTransit(now)
}
