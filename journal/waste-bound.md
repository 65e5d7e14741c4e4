# A bound for regions from the waste of outliers
