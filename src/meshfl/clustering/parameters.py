"""Every tuned value of the clustering. journal/tree-independent-groups.md has the measurements.

Distances are in units of encoding.RESOLUTION. Modules read these as attributes, so that
benchmarks/cluster_ablation.py can replace one at a time.
"""

# The summary

# Expected signatures in the sample. A larger one lets smaller groups be independent of the tree,
# and costs about 35 bytes per signature on the links next to the root.
SAMPLE_SIZE = 512
# A relay with more supernodes than the first value contracts them to the second. The slack spreads
# one contraction over 22 devices, and leaves two supernodes for each of 24 groups.
MAX_SUPERNODES = 71
CONTRACTED_SUPERNODES = 50

# The graph and its Cheeger bounds

# Lowest bandwidth of the kernel. A wider one blurs the close groups that the sweep must order.
MIN_BANDWIDTH = 0.25
# A cut lies in a valley if its upper bound is below this. A long, thin group also has a small
# eigenvalue, and is cut at 0.3.
SEPARATED_CONDUCTANCE = 0.1
# A part is not cut if its lower bound exceeds this. At 0.25, a tenth of the passes are lost.
CONNECTED_CONDUCTANCE = 0.4

# The separation test: a density valley

# Distance between the means over the sum of the standard deviations, along Fisher's discriminant.
# It is 1.32 for the halves of a Gaussian and 1.73 for any cut of a uniform continuum.
MIN_GAP_RATIO = 2.5
# Weight, in members, of the typical variation between near neighbors in a part's covariance. A few
# members always have a gap in some of the many directions.
PRIOR_MEMBERS = 2.5
# A supernode does not record the directions of its spread. Assume that each block's spread lies
# in this many directions, one of which is the discriminant. A higher rank splits more.
BLOCK_RANK = 3.0
# Added in every direction, so that nearly identical signatures form no valley.
MIN_DEVIATION = 0.1

# The separation test: a difference that matters

# One group's parts may be this far apart, plus the terms below as a root sum of squares.
TOLERANCE = 0.7
# Per unit of the signatures' standard error, between parts under unrelated weather.
WEATHER_GAIN = 1.2
# Weather counts as unrelated from this mean squared difference between the parts' sketches.
UNRELATED_SKETCH_DISTANCE = 0.5
# Per unit of difference in how the parts' readings cover the week.
IMBALANCE_GAIN = 5.0
# Factor on both gains in the weekend and weekday blocks, which rest on a few days each.
WEEKLY_FACTOR = 4.0
# In the blocks that sensor noise changes, for a part that may be the other's noisy sensors. The
# term's square has half of its weight where the ratio of their sizes is DEFECT_SHARE.
DEFECT_TOLERANCE = 1.7
DEFECT_SHARE = 0.08

# Continua

# A part with a larger radius is cut without a valley. At 1.4, true groups begin to be cut, and real
# meters gain under 1% more.
MAX_RADIUS = 1.6
# Radius that one unit of standard error explains in the calendar blocks.
RADIUS_GAIN = 2.0
# Sampled devices on each side of such a cut. A group with fewer is rare: the sample cannot be
# trusted to find it.
MIN_SIDE_COUNT = 16

# Clusters

# A smaller group does not justify the radio traffic of another model.
MIN_MEMBER_SHARE = 0.0025
# In a smaller fleet a new cluster needs a fourth member. Otherwise many devices would be in
# clusters that a single failure pauses.
SMALL_FLEET_DEVICES = 100
# Leaves room, under the protocol's limit of 64, for absent clusters that are carried over.
MAX_CLUSTER_COUNT = 40

# Change over time

# Factor by which evidence must exceed a threshold to change the previous partition.
HYSTERESIS = 1.2
# Factor on MIN_SIDE_COUNT for a new cut in an existing continuum, since sizes vary from day to day.
RECUT_SIDE_FACTOR = 4
# A device leaves its cluster if its squared distance from it exceeds the ratio times that from the
# nearest landmark, plus the margin. In a continuum many devices lie near a boundary.
MOVE_RATIO = 2.5
CONTINUUM_MOVE_RATIO = 5.0
MOVE_MARGIN = 0.25
# A signature is an outlier beyond this multiple of its nearest landmark's radius.
OUTLIER_RADIUS_FACTOR = 2.0
# The previous partition stays while each cluster shares this fraction of its members with its
# counterpart in a new one, and at most the following share of the fleet are outliers. New landmarks
# move a tenth of a continuum's devices, and seasonal outliers return.
MIN_AGREEMENT = 0.9
MAX_OUTLIER_SHARE = 0.02
MAX_CONTINUUM_OUTLIER_SHARE = 0.5
# A survey follows once outliers grow by this share of the fleet, which is nearly enough for a new
# cluster, or once the fleet grows by this factor.
SURVEY_OUTLIER_SHARE = 0.002
SURVEY_FLEET_GROWTH = 1.05
