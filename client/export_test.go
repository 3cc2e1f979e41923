package client

// AssumeProtocolVersion has the Client skip its checks for version and earlier ones, as an earlier release does.
func (c *Client) AssumeProtocolVersion(version uint32) { c.protocolVersion.Store(version) }
